//! An issuer whose keys are at a URL.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::sync::{Arc, Mutex};

use super::*;
use crate::harness::eventually;

/// Serves whatever the mutex holds, on loopback, and returns its URL.
fn serve(body: Arc<Mutex<String>>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}/jwks", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty);
            let body = body.lock().unwrap();
            _ = write!(
                stream,
                "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: {}\r\n\r\n{body}",
                body.len()
            );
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
