//! A request's head, and the checks without which a proxy and the gateway could read it differently (RFC 9113, section 8).

use std::borrow::Cow;

use super::hpack::FIELD_BYTES;
use crate::http::request::{Headers, MAX_HEAD, MAX_HEADERS, Manner, Request, number};

const PSEUDO_HEADERS: [&[u8]; 4] = [b":method", b":path", b":authority", b":scheme"];

#[derive(Debug, Default, PartialEq)]
pub struct Head {
    text: Vec<u8>,
    /// Where in the text each of the [`PSEUDO_HEADERS`] begins and ends.
    pseudo: [Option<[u16; 2]>; 4],
    /// Where each other name begins, its value begins, and that ends.
    fields: Vec<[u16; 3]>,
    /// As the protocol counts it.
    size: usize,
    is_malformed: bool,
    pub declared_length: Option<usize>,
    pub expects_continue: bool,
    has_origin: bool,
}

/// These look at every byte, so that they are compiled to look at many at once.
fn all(bytes: &[u8], test: impl Fn(u8) -> bool) -> bool {
    bytes.iter().fold(true, |all, &byte| all & test(byte))
}

fn is_token(bytes: &[u8]) -> bool {
    let is_usual = |byte: u8| byte.is_ascii_alphanumeric() | (byte == b'-');
    !bytes.is_empty()
        && (all(bytes, is_usual) || all(bytes, |byte| is_usual(byte) || b"!#$%&'*+.^_`|~".contains(&byte)))
}

impl Head {
    pub fn new() -> Head {
        Head { text: Vec::with_capacity(512), fields: Vec::with_capacity(16), ..Head::default() }
    }

    pub fn add(&mut self, name: &[u8], value: &[u8]) {
        self.size += name.len() + value.len() + FIELD_BYTES;
        if self.is_too_large() {
            return;
        }
        let mut keep = |bytes| {
            self.text.extend_from_slice(bytes);
            [self.text.len() - bytes.len(), self.text.len()].map(|at| at as u16)
        };
        let is_sound = if name.starts_with(b":") {
            let place = PSEUDO_HEADERS.iter().position(|&it| it == name).filter(|_| self.fields.is_empty());
            place.is_some_and(|place| self.pseudo[place].replace(keep(value)).is_none())
                && all(value, |byte| (byte > b' ') & (byte != 0x7f))
        } else {
            let ([start, middle], [_, end]) = (keep(name), keep(value));
            self.fields.push([start, middle, end]);
            is_token(name)
                && all(name, |byte| !byte.is_ascii_uppercase())
                && all(value, |byte| (byte >= b' ') & (byte != 0x7f) | (byte == b'\t'))
                && self.heed(name, value)
        };
        self.is_malformed |= !is_sound;
    }

    /// Notes what a field says of the request's framing. Returns whether HTTP/2 allows it.
    fn heed(&mut self, name: &[u8], value: &[u8]) -> bool {
        match name {
            b"connection" | b"keep-alive" | b"proxy-connection" | b"transfer-encoding" | b"upgrade" => {
                return false;
            }
            b"te" => return value == b"trailers",
            b"content-length" => {
                return number(value)
                    .is_some_and(|length| *self.declared_length.get_or_insert(length) == length);
            }
            b"expect" => self.expects_continue = value.eq_ignore_ascii_case(b"100-continue"),
            b"origin" => self.has_origin = true,
            _ => {}
        }
        true
    }

    /// If so, it has not all been kept.
    pub fn is_too_large(&self) -> bool {
        self.size > MAX_HEAD || self.fields.len() > MAX_HEADERS
    }

    pub fn is_well_formed(&self) -> bool {
        let [method, path, host, scheme] = [0, 1, 2, 3].map(|place| self.pseudo(place));
        !self.is_malformed
            && method.is_some_and(|method| is_token(method.as_bytes()))
            && path.is_some_and(|path| path.starts_with('/') || path == "*")
            && host.is_some() == self.pseudo[2].is_some()
            && scheme.is_some()
    }

    fn pseudo(&self, place: usize) -> Option<&str> {
        let [start, end] = self.pseudo[place]?.map(usize::from);
        str::from_utf8(&self.text[start..end]).ok()
    }

    pub fn held_bytes(&self) -> usize {
        self.text.capacity() + self.fields.capacity() * size_of::<[u16; 3]>()
    }

    pub fn manner(&self) -> Manner {
        Manner { has_origin: self.has_origin, head_only: self.pseudo(0) == Some("HEAD"), ..Manner::default() }
    }

    pub fn fields(&self) -> impl Iterator<Item = (&str, &[u8])> {
        self.fields.iter().map(|field| {
            let [start, middle, end] = field.map(usize::from);
            (str::from_utf8(&self.text[start..middle]).unwrap_or_default(), &self.text[middle..end])
        })
    }

    pub fn request<'a>(&'a self, body: &'a [u8]) -> Request<'a> {
        let [method, target, host] = [0, 1, 2].map(|place| self.pseudo(place).unwrap_or_default());
        let (path, query) = target.split_once('?').unwrap_or((target, ""));
        let (headers, body) = (Headers::Http2(self), Cow::Borrowed(body));
        let mut request = Request { method, path, query, host, headers, body, ..Request::default() };
        self.fields().for_each(|(name, value)| request.add_header(name, value));
        request
    }
}
