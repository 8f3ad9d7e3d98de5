//! Where a request comes from, which is all that tells callers with no credential apart.

use std::net::{IpAddr, Ipv6Addr, SocketAddr};

use hence_wire::Moment;
use hence_wire::message::probe::Reading;
use ipnet::IpNet;

/// One customer of a network commonly has all the addresses that differ only in so many bits.
const OWN_IPV6_BITS: u32 = 72;

/// The client is the last address in `forwarded_for` that is none of the `proxies`. A peer on a private network is believed to be one.
pub fn source(peer: IpAddr, forwarded_for: Option<&str>, proxies: &[IpNet]) -> IpAddr {
    let is_proxy = |ip: IpAddr| proxies.iter().any(|range| range.contains(&ip.to_canonical()));
    // Some balancers add the client's port.
    let parse = |entry: &str| entry.parse().or_else(|_| entry.parse().map(|it: SocketAddr| it.ip())).ok();
    let client = forwarded_for
        .filter(|_| hence_net::is_private(peer) || is_proxy(peer))
        .and_then(|all| all.rsplit(',').map_while(|entry| parse(entry.trim())).find(|&ip| !is_proxy(ip)));
    match client.unwrap_or(peer).to_canonical() {
        IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() & (u128::MAX << OWN_IPV6_BITS)).into(),
        ip => ip,
    }
}

/// Reads `Hence-Balancer-Clock`: a number that names the balancer's process, a space, and its monotonic clock in microseconds.
pub fn reading(header: &str) -> Option<Reading> {
    let (clock, shows) = header.split_once(' ')?;
    Some(Reading { clock: clock.parse().ok()?, shows: Moment(shows.parse().ok()?) })
}

#[cfg(test)]
mod tests {
    #[test]
    fn only_a_nearby_or_named_proxys_own_word_counts() {
        let proxies = ["203.0.113.0/24".parse().unwrap()];
        for (peer, forwarded_for, source) in [
            ("10.0.0.1", Some("192.0.2.9, 192.0.2.1"), "192.0.2.1"),
            ("10.0.0.1", Some("unknown"), "10.0.0.1"),
            ("192.0.2.1", Some("192.0.2.9"), "192.0.2.1"),
            ("10.0.0.1", Some("192.0.2.1:40000"), "192.0.2.1"),
            ("10.0.0.1", Some("[2001:db8::7]:40000"), "2001:db8::"),
            ("203.0.113.7", Some("192.0.2.9,192.0.2.1,203.0.113.1"), "192.0.2.1"),
            ("203.0.113.7", Some("192.0.2.9,unknown,203.0.113.1"), "203.0.113.7"),
            ("2001:db8:1:2ff::7", None, "2001:db8:1:200::"),
        ] {
            assert_eq!(super::source(peer.parse().unwrap(), forwarded_for, &proxies).to_string(), source);
        }
    }
}
