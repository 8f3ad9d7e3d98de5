//! What the text of an [`Outcome::Threw`] stands for. Receipts and backups keep that text, so its form never changes.
//!
//! An ordinary error is just its message. Anything else begins with a NUL, which neither JSON nor the start of a
//! message can hold, so no message can pass for it.

use crate::message::invoke::Outcome;

const MARK: char = '\0';
const AMONG_STRANGERS: &str = " among strangers";
/// Follows a move's guard, from level 2 on, if that has been mixed with a hash of the idempotency key.
const MASKED: &str = " masked";

/// Why a function's writes were not applied.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Failure<'a> {
    /// `data` is the JSON of an `AppError`, which any client may see. The message is for the app's developers.
    Error { message: &'a str, data: Option<&'a str> },
    /// The request needs this guard, under which its real outcome is saved. No client sees this one.
    /// Once saved it may be [masked](Failure::mask).
    Moved(u128),
}

impl<'a> Failure<'a> {
    pub fn encode(self) -> String {
        match self {
            Failure::Error { message, data: None } => message.trim_start_matches(MARK).into(),
            Failure::Error { message, data: Some(data) } => format!("{MARK}{data}{MARK}{message}"),
            Failure::Moved(guard) => format!("{MARK}{MARK}+{guard}"),
        }
    }

    pub fn read(text: &'a str) -> Failure<'a> {
        let marked = text.strip_prefix(MARK).and_then(|rest| match rest.split_once(MARK)? {
            ("", guard) => guard
                .trim_end_matches(AMONG_STRANGERS)
                .trim_end_matches(MASKED)
                .parse()
                .ok()
                .map(Failure::Moved),
            (data, message) => Some(Failure::Error { message, data: Some(data) }),
        });
        marked.unwrap_or(Failure::Error { message: text, data: None })
    }

    /// `None` if the function returned.
    pub fn of(outcome: &'a Outcome) -> Option<Failure<'a>> {
        if let Outcome::Threw(text) = outcome { Some(Failure::read(text)) } else { None }
    }

    /// Whether a move's text has no sign, as in earlier releases. They named the receipt that it leads to in another way.
    pub fn is_unsigned_move(outcome: &Outcome) -> bool {
        matches!(outcome, Outcome::Threw(text) if matches!(Failure::read(text), Failure::Moved(_)) && !text.contains('+'))
    }

    /// The first move of a request for a route, if its later receipts are named as those of callers with no credential.
    pub fn strangers_move(guard: u128) -> Outcome {
        Outcome::Threw(Failure::Moved(guard).encode() + AMONG_STRANGERS)
    }

    /// Whether a move is [one of those](Failure::strangers_move).
    pub fn is_among_strangers(a_move: &Outcome) -> bool {
        matches!(a_move, Outcome::Threw(text) if text.ends_with(AMONG_STRANGERS))
    }

    /// Hides a move's guard from whoever lacks its idempotency `key`, who could otherwise test guesses at the guard's value.
    pub fn mask(outcome: Outcome, key: &str) -> Outcome {
        let Some(guard) = Failure::destination(&outcome, key) else { return outcome };
        let among = if Failure::is_among_strangers(&outcome) { AMONG_STRANGERS } else { "" };
        Outcome::Threw(Failure::Moved(guard ^ mask_of(key)).encode() + MASKED + among)
    }

    /// The guard that an outcome leads to, if it is a move of the request with this idempotency key.
    pub fn destination(outcome: &Outcome, key: &str) -> Option<u128> {
        let Outcome::Threw(text) = outcome else { return None };
        let Failure::Moved(guard) = Failure::read(text) else { return None };
        Some(if text.contains(MASKED) { guard ^ mask_of(key) } else { guard })
    }

    /// Its message and its data.
    pub fn parts(self) -> (&'a str, Option<&'a str>) {
        match self {
            Failure::Error { message, data } => (message, data),
            Failure::Moved(_) => ("the request does not hold its function's guard", None),
        }
    }
}

fn mask_of(key: &str) -> u128 {
    u128::from_le_bytes(blake3::derive_key("hence move mask", key.as_bytes()).as_chunks().0[0])
}

impl From<Failure<'_>> for Outcome {
    fn from(failure: Failure) -> Outcome {
        Outcome::Threw(failure.encode())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_kind_reads_back_and_no_message_passes_for_another_kind() {
        let error = |message, data| Failure::Error { message, data };
        for failure in [error("a\0b", None), error("", None), error("\0\0", Some("[1]")), Failure::Moved(7)] {
            assert_eq!(Failure::of(&failure.into()), Some(failure));
        }
        assert_eq!(Failure::of(&error("\0{}\0a", None).into()), Some(error("{}\0a", None)));
        assert_eq!(Failure::of(&error("\0\x007", None).into()), Some(error("7", None)));
    }

    #[test]
    fn only_its_key_tells_where_a_masked_move_leads() {
        for plain in [Failure::Moved(7).into(), Failure::strangers_move(7)] {
            let masked = Failure::mask(plain.clone(), "key");
            assert!(matches!(Failure::of(&masked), Some(Failure::Moved(guard)) if guard != 7));
            assert_eq!([&plain, &masked].map(|it| Failure::destination(it, "key")), [Some(7); 2]);
            assert_ne!(Failure::destination(&masked, "other"), Some(7));
            assert_eq!(Failure::is_among_strangers(&masked), Failure::is_among_strangers(&plain));
        }
    }
}
