//! The private decoders, for `hence-decoders`.

use hence_wire::Moment;
use hence_wire::message::replicate::Receipt;

use super::frames::Name;
use super::log::batches;
use super::table::{Hashed, Table};

/// Reads a file with these frames as a log and as receipts. No fuzzer could guess their checksums.
/// Then it flips one bit, which must lose that frame and those after it, and change no other.
pub fn file(bodies: &[&[u8]], bit: usize) {
    let name = Name::parse("0-00000001-00000002.log").expect("it is well formed");
    let mut bytes = Vec::new();
    for body in bodies {
        _ = str::from_utf8(body).map(Name::parse);
        _ = postcard::from_bytes::<Vec<Receipt>>(body);
        name.framing().append_encoded(body, &mut bytes);
    }
    for (_, batch) in batches(name, &bytes) {
        batch.entries.iter().for_each(|entry| _ = (entry.weight(), entry.record.origin.token()));
    }
    if let Some((table, _)) = Table::decode(name, &bytes, Moment(0)) {
        let key = Hashed::new(bit as u128);
        let (_, bounds) = (table.may_hold_guard(key), table.bounds(key));
        assert!(bounds[0] <= bounds[1] && bounds[1] <= bytes.len() as u64);
    }

    let damaged = bit / 8 % bytes.len();
    let sound = name.framing().frames(&bytes).filter(|(range, _)| range.end <= damaged as u64).count();
    bytes[damaged] ^= 1 << (bit % 8);
    assert!(name.framing().frames(&bytes).map(|(_, body)| body).eq(bodies[..sound].iter().copied()));
}
