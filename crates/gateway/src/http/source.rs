//! Where a request comes from, which is all that tells callers with no credential apart.

use std::net::{IpAddr, Ipv6Addr};

use hence_wire::Moment;
use hence_wire::message::probe::Reading;

/// One customer of a network commonly has all the addresses that differ only in so many bits.
const OWN_IPV6_BITS: u32 = 72;

/// Only a peer on a private network is believed to be a proxy, and `forwarded_for` to name its client.
pub fn source(peer: IpAddr, forwarded_for: Option<&str>) -> IpAddr {
    let client = forwarded_for
        .filter(|_| hence_net::is_private(peer))
        .and_then(|all| all.rsplit(',').next()?.trim().parse().ok());
    match client.unwrap_or(peer).to_canonical() {
        IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() & (u128::MAX << OWN_IPV6_BITS)).into(),
        ip => ip,
    }
}

/// Reads `Hence-Balancer-Clock`: a number that names the balancer's process, a space, and its clock in microseconds.
pub fn reading(header: &str) -> Option<Reading> {
    let (clock, shows) = header.split_once(' ')?;
    Some(Reading { clock: clock.parse().ok()?, shows: Moment(shows.parse().ok()?) })
}

#[cfg(test)]
mod tests {
    #[test]
    fn only_a_nearby_proxys_own_word_counts() {
        for (peer, forwarded_for, source) in [
            ("10.0.0.1", Some("192.0.2.9, 192.0.2.1"), "192.0.2.1"),
            ("10.0.0.1", Some("unknown"), "10.0.0.1"),
            ("192.0.2.1", Some("192.0.2.9"), "192.0.2.1"),
            ("2001:db8:1:2ff::7", None, "2001:db8:1:200::"),
        ] {
            assert_eq!(super::source(peer.parse().unwrap(), forwarded_for).to_string(), source);
        }
    }
}
