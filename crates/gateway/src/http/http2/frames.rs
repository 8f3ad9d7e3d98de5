//! The frames of HTTP/2 (RFC 9113, sections 4 and 6): all that can be checked of one without knowing its stream.

pub const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
const HEADER_BYTES: usize = 9;
/// The protocol's default, which is kept in both directions.
pub const MAX_PAYLOAD: usize = 16 << 10;
pub const FIRST_WINDOW: i64 = 65_535;
pub const MAX_WINDOW: i64 = i32::MAX as i64;

pub type StreamId = u32;

pub const DATA: u8 = 0;
const HEADERS: u8 = 1;
const PRIORITY: u8 = 2;
const RST_STREAM: u8 = 3;
pub const SETTINGS: u8 = 4;
const PUSH_PROMISE: u8 = 5;
pub const PING: u8 = 6;
const GOAWAY: u8 = 7;
const WINDOW_UPDATE: u8 = 8;
const CONTINUATION: u8 = 9;

pub const END_STREAM: u8 = 0x01;
pub const ACK: u8 = 0x01;
const END_HEADERS: u8 = 0x04;
const PADDED: u8 = 0x08;
const HAS_PRIORITY: u8 = 0x20;

pub const HEADER_TABLE_SIZE: u16 = 1;
pub const ENABLE_PUSH: u16 = 2;
pub const MAX_CONCURRENT_STREAMS: u16 = 3;
pub const INITIAL_WINDOW_SIZE: u16 = 4;
pub const MAX_FRAME_SIZE: u16 = 5;
pub const MAX_HEADER_LIST_SIZE: u16 = 6;

/// Why a stream or a connection is ended.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Reason {
    NoError = 0,
    Protocol = 1,
    FlowControl = 3,
    StreamClosed = 5,
    FrameSize = 6,
    Refused = 7,
    Cancel = 8,
    Compression = 9,
    Excess = 11,
}

pub enum Frame<'a> {
    /// `length` includes its padding.
    Data {
        data: &'a [u8],
        length: usize,
        ends_stream: bool,
    },
    Headers {
        block: &'a [u8],
        is_whole: bool,
        ends_stream: bool,
    },
    Continuation {
        block: &'a [u8],
        is_whole: bool,
    },
    Reset,
    Settings(&'a [[u8; 6]]),
    Ping(&'a [u8]),
    WindowUpdate(u32),
    /// Nothing follows from it. A client that says that it is going away also closes the connection.
    Other,
}

/// Takes the first frame off `bytes`, if it is all there.
pub fn take<'a>(bytes: &mut &'a [u8]) -> Result<Option<(StreamId, Frame<'a>)>, Reason> {
    let Some((&[a, b, c, kind, flags, id @ ..], rest)) = bytes.split_first_chunk::<HEADER_BYTES>() else {
        return Ok(None);
    };
    let (length, id) =
        (u32::from_be_bytes([0, a, b, c]) as usize, u32::from_be_bytes(id) & MAX_WINDOW as u32);
    if length > MAX_PAYLOAD {
        return Err(Reason::FrameSize);
    }
    let Some((payload, rest)) = rest.split_at_checked(length) else { return Ok(None) };
    *bytes = rest;
    let has = |flag| flags & flag != 0;
    let unpadded = || match payload {
        _ if !has(PADDED) => Some(payload),
        [padding, rest @ ..] => rest.get(..rest.len().checked_sub((*padding).into())?),
        [] => None,
    };
    let (is_whole, ends_stream) = (has(END_HEADERS), has(END_STREAM));
    let frame = match (kind, id, payload) {
        (DATA | HEADERS | PRIORITY | RST_STREAM | CONTINUATION, 0, _)
        | (SETTINGS | PING | GOAWAY, 1.., _)
        | (PUSH_PROMISE, ..) => return Err(Reason::Protocol),
        (DATA, ..) => Frame::Data { data: unpadded().ok_or(Reason::Protocol)?, length, ends_stream },
        (HEADERS, ..) => {
            let block = unpadded().and_then(|block| block.get(if has(HAS_PRIORITY) { 5 } else { 0 }..));
            Frame::Headers { block: block.ok_or(Reason::Protocol)?, is_whole, ends_stream }
        }
        (CONTINUATION, ..) => Frame::Continuation { block: payload, is_whole },
        (RST_STREAM, _, [_, _, _, _]) => Frame::Reset,
        (SETTINGS, _, []) if has(ACK) => Frame::Other,
        (SETTINGS, ..) if !has(ACK) && length % 6 == 0 => Frame::Settings(payload.as_chunks().0),
        (PING, ..) if length == 8 => {
            if has(ACK) {
                Frame::Other
            } else {
                Frame::Ping(payload)
            }
        }
        (WINDOW_UPDATE, _, &[a, b, c, d]) => Frame::WindowUpdate(u32::from_be_bytes([a & 0x7f, b, c, d])),
        (PRIORITY, _, [_, _, _, _, _]) | (GOAWAY, _, [_, _, _, _, _, _, _, _, ..]) => Frame::Other,
        (RST_STREAM | SETTINGS | PING | WINDOW_UPDATE | PRIORITY | GOAWAY, ..) => {
            return Err(Reason::FrameSize);
        }
        _ => Frame::Other,
    };
    Ok(Some((id, frame)))
}

pub fn put(kind: u8, flags: u8, id: StreamId, payload: &[u8], out: &mut Vec<u8>) {
    let ([_, a, b, c], [d, e, f, g]) = ((payload.len() as u32).to_be_bytes(), id.to_be_bytes());
    out.extend_from_slice(&[a, b, c, kind, flags, d, e, f, g]);
    out.extend_from_slice(payload);
}

pub fn put_headers(id: StreamId, block: &[u8], ends_stream: bool, out: &mut Vec<u8>) {
    let (mut kind, mut flags, mut parts) = (HEADERS, u8::from(ends_stream), block.chunks(MAX_PAYLOAD));
    while let Some(part) = parts.next() {
        put(kind, flags | if parts.len() == 0 { END_HEADERS } else { 0 }, id, part, out);
        (kind, flags) = (CONTINUATION, 0);
    }
}

pub fn put_settings(settings: &[(u16, usize)], out: &mut Vec<u8>) {
    let bytes =
        |&(name, value): &(u16, usize)| name.to_be_bytes().into_iter().chain((value as u32).to_be_bytes());
    put(SETTINGS, 0, 0, &Vec::from_iter(settings.iter().flat_map(bytes)), out);
}

pub fn put_window_update(id: StreamId, more: usize, out: &mut Vec<u8>) {
    put(WINDOW_UPDATE, 0, id, &(more as u32).to_be_bytes(), out);
}

pub fn put_reset(id: StreamId, reason: Reason, out: &mut Vec<u8>) {
    put(RST_STREAM, 0, id, &(reason as u32).to_be_bytes(), out);
}

pub fn put_go_away(last: StreamId, reason: Reason, out: &mut Vec<u8>) {
    put(GOAWAY, 0, 0, [last, reason as u32].map(u32::to_be_bytes).as_flattened(), out);
}
