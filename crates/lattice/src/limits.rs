//! What a function may name and write. An import is held to the same limits.

/// The longest id, member or field.
pub const MAX_NAME_BYTES: usize = 1024;
/// The most that the [weights](crate::Write::weight) of one request's writes may add up to.
pub const MAX_WRITE_BYTES: usize = 8 << 20;
/// The most that one read of one key may hold.
pub const MAX_READ_BYTES: usize = 32 << 20;
/// How deeply a value's arrays and objects may nest.
pub const MAX_JSON_DEPTH: usize = 1000;
/// The weight of a write to one key, apart from its id, its field and its value.
const WRITE_OVERHEAD: usize = 17;

/// The longest JSON that a request can write to the key `id`. `field` is empty unless the key is a map.
pub fn max_value_bytes(id: &str, field: &str) -> usize {
    MAX_WRITE_BYTES.saturating_sub(WRITE_OVERHEAD + id.len() + field.len())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Family, Op, Write};

    #[test]
    fn the_longest_value_takes_all_of_a_request() {
        let value = "1".repeat(max_value_bytes("id", "field"));
        let op = Op::AssignField("field".into(), Some(value.as_str().into()));
        assert_eq!(Write { family: Family(0), op, ids: ["id".into()].into() }.weight(), MAX_WRITE_BYTES);
    }
}
