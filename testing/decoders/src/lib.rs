//! Arbitrary bytes for every decoder, and what must hold whatever they are. A target panics if it does not.
//!
//! `fuzz/` runs these under libFuzzer. The tests here run them on seeded mutations of the examples.

mod json;

use std::collections::BTreeMap;

use hence_causal::{Session, Signer, Stamp, Time, View};
use hence_lattice::{Adds, Elements, PackedMap};
use hence_wire::codec;
use hence_wire::map::Map;
use hence_wire::message::invoke::Bundle;

pub struct Target {
    pub name: &'static str,
    pub run: fn(&[u8]),
    /// Inputs to start from, and those that once found a bug.
    pub examples: &'static [&'static [u8]],
}

pub const TARGETS: [Target; 8] = [
    Target {
        name: "http",
        run: http,
        examples: &[
            b"\x03POST /v1/apps/a%20/call/f?x HTTP/1.1\r\nAuthorization: Bearer k\r\nContent-Length: 2\r\n\r\n{}",
            b"\x01POST http://a/ HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n2;a=b\r\n{}\r\n0\r\nA: b\r\n\r\n",
            b"\x07HEAD / HTTP/1.0\r\nConnection: keep-alive\r\nExpect: 100-continue\r\nHence-Session: a\r\n\r\n",
        ],
    },
    Target { name: "token", run: token, examples: &[b"AQAAAAAAAAABAAAAAAAAAAAAAAAA, AQ==,", &[0x7f; 160]] },
    Target { name: "wire", run: wire, examples: &[&[0; 80], &[1; 200], &[2; 300]] },
    Target {
        name: "elements",
        run: elements,
        examples: &["\x13\0\x01x\x01a\x01y\x02b\0\x01z\x02é\x03€a|c1|é|€€|b\0".as_bytes()],
    },
    Target {
        name: "ledger",
        run: ledger,
        examples: &[&[1; 200], b"\x09\x01\x02\x00\x02\x00\x00\x01\x05|"],
    },
    Target {
        name: "store",
        run: store,
        examples: &[
            b"\x01\x02\x01|\x0b\x01\0\0\0\0\0\0\0\x01\x01\x00",
            b"\x04|\x01\x0b\x01a\x02\x01\x05",
            b"\x83|\x01\x89\x27|\x011",
            b"\x06|\x01\x01\x00\x00\x00\x011",
            b"\x84|\x02\x02\x00\x01\x01\x011|\x012",
        ],
    },
    Target {
        name: "registry",
        run: registry,
        examples: &[br#"{"modules":[{"name":"a","code":"b","mappings":[]}]}"#, b"hence-registry-4 0\n{}"],
    },
    Target {
        name: "json",
        run: json::run,
        examples: &[
            r#"{"a":[1,-0,1e21,0.1E-7,true,null],"7":"é\u00e9\n\ud83d\ude00","a":{"toJSON":1}}"#.as_bytes(),
            br#" [ {"__proto__":[], "b\"":"\ud800 and more than sixteen bytes"}, 1e999, 4294967296 ] "#,
        ],
    },
];

fn http(input: &[u8]) {
    if let [step, request @ ..] = input {
        hence_gateway::fuzz::request(request, 1 + usize::from(*step));
    }
}

/// Nothing unsigned is taken, and whatever is signed comes back.
fn token(input: &[u8]) {
    let signer = Signer::new(&[7; 32]);
    assert!(signer.read(input).map_or(true, |session| session == Session::default()));

    let mut stamps = input.as_chunks().0.iter().map(|&bytes| Stamp(u64::from_be_bytes(bytes)));
    let (mut view, mut token) = (View::at(stamps.next().map_or(Time::ZERO, Stamp::time)), String::new());
    stamps.for_each(|stamp| view.include(stamp));
    signer.sign(&view, &mut token);
    assert!(token.len() <= 256);
    assert_eq!(
        signer.read(token.as_bytes()),
        Ok(Session { view: view.clone(), maybe_seen: view.snapshot(), seen: view, time: Default::default() })
    );
}

/// Whatever is taken for a message can be passed on.
fn wire(input: &[u8]) {
    _ = codec::decode(input);
    let pass_on = |frame: &[u8]| {
        let mut again = Vec::new();
        codec::decode(frame).ok()?.map(|(message, _)| codec::encode(&message, &mut again))?;
        Some(again)
    };
    if let Some(frame) = pass_on(&[&codec::header(input.len()), input].concat()) {
        assert_eq!(pass_on(&frame), Some(frame));
    }
}

/// Whatever is taken for a set's or a map's elements then behaves as a tree does, as names are put, taken away and merged.
fn elements(input: &[u8]) {
    fn pairs(map: &PackedMap, after: Option<&str>) -> BTreeMap<String, String> {
        let all = Elements::<Adds>::within(map.clone(), None, None);
        let page = Vec::from_iter(all.page(after, u32::MAX));
        assert!(page.is_sorted_by(|a, b| a.0 < b.0));
        assert!(page.iter().all(|&(name, text)| all.get(name) == Some(text) && all.element(name).is_some()));
        page.into_iter().map(|(name, text)| (name.into(), text.into())).collect()
    }
    let Ok((mut map, rest)) = postcard::take_from_bytes::<PackedMap>(input) else { return };
    let mut tree = pairs(&map, None);
    for name in String::from_utf8_lossy(rest).split('|') {
        if tree.remove(name).is_some() {
            map.put(name, None);
        } else {
            tree.insert(name.into(), "1".into());
            let others = tree.iter().filter(|(other, _)| other.as_str() >= name);
            map.append(others.map(|(name, text)| (name, text.as_str())).collect());
        }
        let sent = postcard::from_bytes(&postcard::to_stdvec(&map).unwrap()).unwrap();
        assert_eq!(pairs(&sent, None), tree);
        assert!(pairs(&map, Some(name)).iter().eq(tree.iter().filter(|(other, _)| other.as_str() > name)));
    }
}

/// A number, and then byte strings with bars between them.
fn parts(input: &[u8]) -> Option<(u8, Vec<&[u8]>)> {
    input.split_first().map(|(&number, rest)| (number, rest.split(|&byte| byte == b'|').collect()))
}

fn ledger(input: &[u8]) {
    parts(input).inspect(|(bit, frames)| hence_ledger::fuzz::file(frames, usize::from(*bit) * 7));
}

fn store(input: &[u8]) {
    parts(input).inspect(|(choice, rows)| hence_store::fuzz::rows(*choice, rows));
}

fn registry(input: &[u8]) {
    use hence_registry::document::{decode, encode};
    assert!(decode::<serde_json::Value>(input).is_err());
    if let Ok(json) = serde_json::from_slice::<serde_json::Value>(input) {
        let document = encode(&json);
        _ = (decode::<Map>(&document), decode::<Bundle>(&document));
        assert!(decode::<serde_json::Value>(&document).is_ok());
        assert!(decode::<serde_json::Value>(&document[..document.len() - 1]).is_err());
    }
}
