# IPv6 addresses made URLs that nothing could use

**How it showed.** A gateway that joined with `--address fd00::4` served, but `hence status` listed it as `https://fd00::4:7700`. No client could parse that, and `hence call` failed after 30 s.
`hence etcd` could not start at such an address at all.

**Cause.** An address was put in URLs without brackets, and one that had them could not be resolved or named in a certificate.

**Fix.** URLs get brackets, and the resolver and certificates get none. `--address` takes either form, and `--registry` the one with brackets.

**Test.** `machines_may_have_ipv6_addresses`. Five nodes at such addresses, with HTTPS and one member of etcd, were also tried by hand. Faults were not.

**Cost.** Nothing.
