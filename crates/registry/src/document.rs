//! How a map or a bundle is stored: a line with the format and a checksum, then JSON, which an
//! operator can read with `cat` or `etcdctl`.

use std::io;

use serde::Serialize;
use serde::de::DeserializeOwned;

const FORMAT: &str = "hence-registry-2";

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    let json = serde_json::to_string(value).expect("maps and bundles have only text and numbers as keys");
    format!("{FORMAT} {}\n{json}", blake3::hash(json.as_bytes())).into_bytes()
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    let invalid = |problem| io::Error::new(io::ErrorKind::InvalidData, problem);
    let damaged = || invalid("the registry is damaged: restore it from a backup");
    let (heading, json) =
        str::from_utf8(bytes).ok().and_then(|text| text.split_once('\n')).ok_or_else(damaged)?;
    let (format, checksum) = heading.split_once(' ').ok_or_else(damaged)?;
    if format != FORMAT {
        return Err(invalid("the registry was written by another version of hence: run that one"));
    }
    if checksum != blake3::hash(json.as_bytes()).to_hex().as_str() {
        return Err(damaged());
    }
    Ok(serde_json::from_str(json)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_changed_or_missing_byte_is_noticed() {
        let bytes = encode(&[10, 20]);
        assert_eq!(decode::<Vec<u8>>(&bytes).unwrap(), [10, 20]);
        for place in 0..bytes.len() {
            let mut changed = bytes.clone();
            changed[place] ^= 1;
            assert!(decode::<Vec<u8>>(&changed).is_err());
            assert!(decode::<Vec<u8>>(&bytes[..place]).is_err());
        }
    }
}
