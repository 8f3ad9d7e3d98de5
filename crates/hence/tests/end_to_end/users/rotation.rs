//! An issuer whose keys are at a URL.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Barrier, Mutex};

use super::*;
use crate::balancer::Balancer;
use crate::harness::eventually;

/// Serves whatever the mutex holds, on loopback, and returns its URL.
fn serve(body: Arc<Mutex<String>>) -> String {
    serve_with(move || body.lock().unwrap().clone())
}

fn serve_with(body: impl Fn() -> String + Clone + Send + 'static) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}/jwks", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let body = body.clone();
            std::thread::spawn(move || {
                BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty);
                let body = body();
                _ = write!(
                    stream,
                    "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: {}\r\n\r\n{body}",
                    body.len()
                );
            });
        }
    });
    url
}

#[test]
fn rotated_keys_are_followed_with_a_controller_dead_and_the_last_ones_outlast_a_broken_issuer() {
    let (cluster, key) = club();
    let body = Arc::new(Mutex::new(key_set(&[ONE])));
    cluster.run(&format!("{AUTH} {}", serve(body.clone())));
    cluster.nodes("controller")[0].kill();
    let logs = |words: &str| cluster.run("logs --lines 50").contains(words).then_some(());

    *body.lock().unwrap() = "<h1>Back soon</h1>".into();
    eventually("the failure is logged", || logs("cannot renew the keys of club's issuer"));
    assert_eq!([ONE, TWO].map(|signer| status_everywhere(&key, signer)), [200, 401]);

    *body.lock().unwrap() = key_set(&[TWO]);
    eventually("the rotation is logged", || logs("club's issuer has changed its keys"));
    assert_eq!([ONE, TWO].map(|signer| status_everywhere(&key, signer)), [401, 200]);
}

#[test]
fn a_fetch_from_before_hence_auth_brings_no_withdrawn_key_back() {
    let (cluster, key) = club();
    let (fetches, slow_fetch) = (Arc::new(AtomicUsize::new(0)), Arc::new(Barrier::new(2)));
    let command = slow_fetch.clone();
    let url = serve_with(move || match fetches.fetch_add(1, Ordering::SeqCst) {
        1 => {
            (0..2).for_each(|_| _ = slow_fetch.wait());
            key_set(&[ONE, TWO])
        }
        _ => key_set(&[ONE]),
    });
    for _ in 0..2 {
        cluster.run(&format!("{AUTH} {url}"));
        command.wait();
    }
    for _ in 0..20 {
        std::thread::sleep(std::time::Duration::from_millis(100));
        assert_eq!(status_everywhere(&key, TWO), 401);
    }
}

#[test]
fn the_keys_of_an_unreadable_issuer_are_dropped_in_the_end_and_come_back_with_it() {
    let (cluster, key) = club();
    let body = Arc::new(Mutex::new(key_set(&[ONE])));
    let trust = format!("{AUTH} {}", serve(body.clone()));
    cluster.run(&format!("{trust} --stale-after-s 1"));
    cluster.run(&trust);
    for (served, logged, status) in
        [(String::new(), "takes no JWTs until", 503), (key_set(&[ONE]), "has changed its keys", 200)]
    {
        *body.lock().unwrap() = served;
        // Each of three controllers has a turn in 15 s, and the keys outlast three of one's turns.
        std::thread::sleep(std::time::Duration::from_secs(if status == 503 { 30 } else { 0 }));
        eventually(logged, || cluster.run("logs --lines 50").contains(logged).then_some(()));
        if status == 200 {
            assert_eq!(status_everywhere(&key, ONE), 200);
            continue;
        }
        for gateway in &key.gateways {
            let mut user =
                Client { gateways: vec![gateway.clone()], ..bearing(&key, ONE.token("ada", json!({}))) };
            let answer = eventually("it has a lease", || {
                user.post("user", None, b"{}").ok().filter(|it| it.body["code"] != "no_lease")
            });
            assert_eq!((answer.status, &answer.body["code"]), (503, &json!("issuer_unreachable")));
        }
    }
}

/// The shipped HAProxy ends the issuer's TLS, and a second one is then its client.
#[test]
fn a_private_authority_counts_just_where_it_is_trusted() {
    let (cluster, key) = club();
    let issued =
        hence_net::tls::Authority::generate().unwrap().issue("issuer", &["127.0.0.1".into()]).unwrap();
    let [authority, site] = ["authority.pem", "site.pem"].map(|name| cluster.scratch.path().join(name));
    std::fs::write(&authority, issued.authority).unwrap();
    std::fs::write(&site, issued.certificate + &issued.key).unwrap();
    let issuer = Balancer::with(&serve_with(|| key_set(&[TWO])), &[("HENCE_CERTIFICATE", &site)]);

    let follow = format!("{AUTH} https://{}/jwks", issuer.address);
    assert!(cluster.refuses(&follow).contains("certificate"));
    succeeds(cluster.command(&follow).env("SSL_CERT_FILE", &authority));
    assert_eq!(status_everywhere(&key, TWO), 200);

    let client = Balancer::with(&issuer.address, &[("HENCE_AUTHORITY", &authority)]);
    cluster.run(&format!("{AUTH} http://{}/jwks", client.address));
}
