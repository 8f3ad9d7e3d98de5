//! Which parts of a result, or of a stored value, count as ids. A later call may write under them, and cannot tell where they came from.
//!
//! A plain count is no id, and nor is what a list's items have, since a counter may number one call's own.

use std::collections::{BTreeMap, VecDeque};

use serde_json::value::RawValue;

use crate::trial::hash;

const ID_WORDS: [&str; 4] = ["id", "uid", "uuid", "guid"];
const MAX_DEPTH: u8 = 8;
const MAX_PARTS: usize = 4096;

/// An id as JSON, after a hash of the names that lead to it.
pub type IdValue = (u64, String);

/// Those that a function gives its client.
pub fn in_result(function: &str, json: &str) -> Vec<IdValue> {
    let mut found = Vec::new();
    add((0, function), json, 0, is_serial, &mut found);
    found
}

/// Those that are named as ids in a stored value. Their places follow from `place`.
pub fn in_stored(place: u64, field: &str, json: &str) -> Vec<IdValue> {
    let mut found = Vec::new();
    add((place, field), json, 0, |_| false, &mut found);
    found
}

fn add((place, name): (u64, &str), json: &str, depth: u8, is_id: fn(&str) -> bool, found: &mut Vec<IdValue>) {
    if json.starts_with('{') && depth < MAX_DEPTH {
        for (name, value) in serde_json::from_str::<BTreeMap<String, &RawValue>>(json).unwrap_or_default() {
            add((hash((place, &name)), &name), value.get(), depth + 1, is_id, found);
        }
    } else if json.starts_with('[') && is_name_of_ids(name) {
        let items = serde_json::from_str::<Vec<&RawValue>>(json).unwrap_or_default();
        found.extend(items.iter().map(|it| it.get()).filter(|it| is_scalar(it)).map(|it| (place, it.into())));
    } else if is_id(json) || is_scalar(json) && is_name_of_ids(name) {
        found.push((place, json.into()));
    }
}

/// Every value in what one function hands another, id or not. So a counter's shows even beside a random one.
pub fn parts(place: u64, json: &str) -> Vec<IdValue> {
    let (mut found, mut unread) = (Vec::new(), VecDeque::from([(place, json, 0)]));
    while let Some((place, json, depth)) = unread.pop_front() {
        let may_open = depth < MAX_DEPTH && found.len() + unread.len() < MAX_PARTS;
        if may_open && json.starts_with('{') {
            let fields = serde_json::from_str::<BTreeMap<String, &RawValue>>(json).unwrap_or_default();
            found.extend(fields.keys().take(MAX_PARTS).map(|name| (place, name.clone())));
            unread.extend(
                fields
                    .into_iter()
                    .take(MAX_PARTS)
                    .map(|(name, it)| (hash((place, name)), it.get(), depth + 1)),
            );
        } else if may_open && json.starts_with('[') {
            let items = serde_json::from_str::<Vec<&RawValue>>(json).unwrap_or_default();
            unread.extend(
                items.into_iter().zip(0..MAX_PARTS).map(|(it, at)| (hash((place, at)), it.get(), depth + 1)),
            );
        } else {
            found.push((place, json.into()));
        }
    }
    found
}

fn is_scalar(json: &str) -> bool {
    json.starts_with(|first: char| matches!(first, '"' | '-' | '0'..='9'))
}

/// A string of one word that has a digit, such as `"7"` or `"order-7"`.
fn is_serial(json: &str) -> bool {
    json.starts_with('"')
        && json.chars().all(|it| it.is_alphanumeric() || "\"-_:/#".contains(it))
        && json.contains(|it: char| it.is_ascii_digit())
}

/// Such as `id`, `newOrderId`, `user_ids` or `UUID`, but not `paid`.
fn is_name_of_ids(name: &str) -> bool {
    let name = name.strip_suffix('s').unwrap_or(name);
    ID_WORDS.iter().any(|word| {
        name.split_at_checked(name.len().wrapping_sub(word.len())).is_some_and(|(before, last)| {
            let is_capitalized = before.ends_with(char::is_lowercase) && last.starts_with(char::is_uppercase);
            last.eq_ignore_ascii_case(word) && (is_capitalized || !before.ends_with(char::is_alphabetic))
        })
    })
}
