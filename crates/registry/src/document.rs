//! How a map or a bundle is stored: a line with the format and a checksum, then JSON, which an
//! operator can read with `cat` or `etcdctl`. The JSON of a map that is too long for etcd is compressed with gzip.

use std::io::{self, Read, Write};

use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use hence_wire::level::{Level, UnknownLevel};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Rule 361: a build that does not know a field would drop it at its next swap, so it must refuse the map. This does that for
/// builds from before [levels](hence_wire::level). A new field needs only a new level, which later builds go by.
/// The checksum does not cover it, so no number is used that is one bit from an earlier one.
pub const FORMAT: &str = "hence-registry-16";
/// Their documents only lack some fields, or have some that are no longer used, so they are read as they are.
const EARLIER_FORMATS: [&str; 6] = [
    "hence-registry-2",
    "hence-registry-4",
    "hence-registry-7",
    "hence-registry-8",
    "hence-registry-10",
    "hence-registry-13",
];
/// Follows the format if the JSON is compressed.
const GZIP: &str = "-gzip";

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    with_heading(FORMAT, &json(value))
}

pub fn encode_compressed(value: &impl Serialize) -> Vec<u8> {
    let mut gzip = GzEncoder::new(Vec::new(), Compression::fast());
    let body = gzip.write_all(&json(value)).and_then(|()| gzip.finish()).expect("a vector takes any write");
    with_heading(&format!("{FORMAT}{GZIP}"), &body)
}

fn json(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("maps and bundles have only text and numbers as keys")
}

fn with_heading(format: &str, body: &[u8]) -> Vec<u8> {
    [format!("{format} {}\n", blake3::hash(body)).as_bytes(), body].concat()
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    let invalid = |problem| io::Error::new(io::ErrorKind::InvalidData, problem);
    let damaged = || invalid("the registry is damaged: restore it from a backup");
    let end = bytes.iter().position(|&byte| byte == b'\n').ok_or_else(damaged)?;
    let (heading, body) = (str::from_utf8(&bytes[..end]).ok(), &bytes[end + 1..]);
    let (format, checksum) = heading.and_then(|heading| heading.split_once(' ')).ok_or_else(damaged)?;
    let version = format.strip_suffix(GZIP).unwrap_or(format);
    if version != FORMAT && !EARLIER_FORMATS.contains(&version) {
        return Err(invalid("the registry was written by another version of hence: run that one"));
    }
    if checksum != blake3::hash(body).to_hex().as_str() {
        return Err(damaged());
    }
    if !format.ends_with(GZIP) {
        return parse(body);
    }
    let mut json = Vec::new();
    GzDecoder::new(body).read_to_end(&mut json)?;
    parse(&json)
}

/// A map of a later level fails with `Unsupported`, so that it never passes for a damaged one, which would be replaced.
fn parse<T: DeserializeOwned>(json: &[u8]) -> io::Result<T> {
    #[derive(serde::Deserialize)]
    struct AnyMap {
        level: Level,
    }
    serde_json::from_slice(json).map_err(|error| match serde_json::from_slice(json) {
        Ok(AnyMap { level }) if level > Level::NEWEST => {
            io::Error::new(io::ErrorKind::Unsupported, UnknownLevel(level))
        }
        _ => error.into(),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_map_of_a_later_level_does_not_pass_for_a_damaged_one() {
        use hence_wire::map::Map;
        let later = Map { level: Level(Level::NEWEST.0 + 1), ..Map::new([0; 32], Default::default()) };
        assert_eq!(decode::<Map>(&encode(&later)).unwrap_err().kind(), io::ErrorKind::Unsupported);
    }

    #[test]
    fn rule_361_the_earlier_formats_are_read_and_never_written() {
        for (bytes, suffix) in [(encode(&[10, 20]), " "), (encode_compressed(&[10, 20]), "-gzip ")] {
            for earlier in [2, 4, 7, 8, 10, 13].map(|number| format!("hence-registry-{number}{suffix}")) {
                assert!(!bytes.starts_with(earlier.as_bytes()), "an earlier build would rewrite it");
                let rest = bytes.splitn(2, |&byte| byte == b' ').last().unwrap();
                assert_eq!(decode::<Vec<u8>>(&[earlier.as_bytes(), rest].concat()).unwrap(), [10, 20]);
            }
        }
    }

    #[test]
    fn any_changed_or_missing_byte_is_noticed() {
        for bytes in [encode(&[10, 20]), encode_compressed(&[10, 20])] {
            assert_eq!(decode::<Vec<u8>>(&bytes).unwrap(), [10, 20]);
            for place in 0..bytes.len() {
                let mut changed = bytes.clone();
                changed[place] ^= 1;
                assert!(decode::<Vec<u8>>(&changed).is_err());
                assert!(decode::<Vec<u8>>(&bytes[..place]).is_err());
            }
        }
    }
}
