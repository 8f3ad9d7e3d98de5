//! Certificates that change.

use hence_net::tls::{Acceptor, Authority, Credentials};
use hence_net::{Client, Tls};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;

use super::{echo, round_trips};

#[test]
fn members_of_every_listed_authority_hear_each_other() {
    let authorities = [(); 2].map(|()| Authority::generate().unwrap());
    let both = [&*authorities[0].certificate, &authorities[1].certificate].concat();
    let [old, new] = authorities.map(|authority| {
        Tls::new(&Credentials { authority: both.clone(), ..authority.issue("member", &[]).unwrap() }).ok()
    });
    for (server, client) in [(old.clone(), new.clone()), (new, old)] {
        let (address, ..) = echo(server);
        round_trips(&mut Client::new(address, client).unwrap(), &[1]);
    }
}

#[test]
fn https_takes_a_renewal_only_if_it_is_usable() {
    let authority = Authority::generate().unwrap();
    let [old, new] = ["old", "new"].map(|name| authority.issue(name, &[]).unwrap());
    let acceptor = Acceptor::https(&old.certificate, &old.key).unwrap();
    let clone = acceptor.clone();
    let serves = |expected: &Credentials| {
        let mut ends = [Tls::new(&old).unwrap().dial(), clone.accept()];
        for (from, to) in [(0, 1), (1, 0)] {
            let mut bytes = Vec::new();
            while ends[from].write_tls(&mut bytes).unwrap() > 0 {}
            ends[to].read_tls(&mut &*bytes).unwrap();
            ends[to].process_new_packets().unwrap();
        }
        ends[0].peer_certificates().unwrap()[0]
            == CertificateDer::from_pem_slice(expected.certificate.as_bytes()).unwrap()
    };
    let dated = |from, until| {
        let (mut parameters, key) =
            (rcgen::CertificateParams::default(), rcgen::KeyPair::generate().unwrap());
        parameters.not_before = rcgen::date_time_ymd(from, 1, 1);
        parameters.not_after = rcgen::date_time_ymd(until, 1, 1);
        parameters.self_signed(&key).unwrap().pem() + &key.serialize_pem()
    };
    let (whole, mismatched) = (new.key.clone() + &new.certificate, old.key.clone() + &new.certificate);
    for bad in [
        "",
        &whole[..whole.len() - 99],
        &new.key,
        &new.certificate,
        &mismatched,
        &dated(2000, 2001),
        &dated(3000, 3001),
    ] {
        assert!(acceptor.renew(bad).is_err(), "{bad}");
        assert!(serves(&old));
    }
    acceptor.renew(&whole).unwrap();
    assert!(serves(&new));
}
