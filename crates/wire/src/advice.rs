//! What an operator can do once a cluster cannot go on. Several roles and commands say these.

/// Follows the reason why a ledger is lost.
pub const WAYS_ON: &str = "go on in a new cluster, with `hence restore` from a backup, or else with `hence export \
                           --offline` from the folders that are left";

/// Follows the name of a node that is on another branch than the map.
pub const END_A_FORK: &str = "To go on without them, stop every node, move away the folders of the storage nodes that know of \
                              them, and start all again. Or use `hence restore`";

/// For a map that has gone back to before the ledgers were founded. Nothing has been saved under it, so nothing is given up.
pub const BRING_BACK_THE_LEDGERS: &str = "stop every node, move away the folders of etcd, the controllers and any new storage \
                                          nodes, and start again with the storage nodes that have the data";

/// Text as it must be typed, for a command that a message suggests.
pub fn shell_word(text: &str) -> String {
    let is_plain =
        !text.is_empty() && text.chars().all(|letter| letter.is_alphanumeric() || "/-_.".contains(letter));
    if is_plain { text.into() } else { format!("'{}'", text.replace('\'', r"'\''")) }
}

/// An option and its value, which must not pass for another option.
pub fn option(name: &str, value: &str) -> String {
    format!("--{name}{}{}", if value.starts_with('-') { '=' } else { ' ' }, shell_word(value))
}

/// The command that deletes an app, or one of its families.
pub fn delete(app: &str, family: Option<&str>) -> String {
    family.map_or(format!("hence delete {app}"), |family| {
        format!("hence delete {app} {}", option("family", family))
    })
}
