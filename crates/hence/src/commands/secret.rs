//! An app's secrets. They go in, and no command gives them back.

use std::io::{IsTerminal, Read};

use anyhow::{Context, Result, ensure};
use hence_wire::auth;
use hence_wire::message::admin::Edit;

use crate::cluster::{Cluster, app_named};
use crate::terminal::print;

const MAX_NAME_BYTES: usize = 128;

/// Sets a secret for ctx.secret, from standard input. With no name, lists the names
#[derive(clap::Args)]
#[group(skip)]
pub struct Secret {
    app: String,
    /// Letters, digits, `_`, `-` and `.`
    name: Option<String>,
    /// A value given here by mistake, which clap would otherwise quote in its complaint.
    #[arg(hide = true, allow_hyphen_values = true)]
    misplaced: Option<String>,
    /// Delete the secret
    #[arg(long, requires = "name")]
    delete: bool,
}

impl Secret {
    pub fn run(self, cluster: &Cluster) -> Result<()> {
        let Secret { app, name, misplaced, delete } = self;
        let map = cluster.status()?.map;
        let secrets = &app_named(&map, &app)?.secrets;
        let Some(name) = name else {
            secrets.keys().for_each(print);
            return Ok(());
        };
        let usage = format!("give the value on standard input, as in `hence secret {app} NAME < FILE`");
        let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"_-.".contains(&byte);
        ensure!(
            (1..=MAX_NAME_BYTES).contains(&name.len()) && name.bytes().all(is_plain),
            "a secret's name is 1 to {MAX_NAME_BYTES} letters, digits, `_`, `-` and `.`; {usage}"
        );
        // Other users can see a command's arguments, and a terminal would show what is typed.
        ensure!(misplaced.is_none() && (delete || !std::io::stdin().is_terminal()), usage);
        ensure!(!delete || secrets.contains_key(name.as_str()), "{app} has no secret {name}");
        let value = (!delete).then(|| read(std::io::stdin())).transpose()?;
        cluster.edit(Edit::Secret { app: app.into(), name: name.into(), value }).map(drop)
    }
}

/// What an editor or `echo` adds is left out: a byte order mark, and the last line's ending.
fn read(input: impl Read) -> Result<auth::Secret> {
    const TOO_LONG: &str = "a secret may be 16 KiB at most";
    let (mut bytes, limit) = (Vec::new(), 2 * auth::Secret::MAX_BYTES);
    ensure!(input.take(limit as u64).read_to_end(&mut bytes)? < limit, TOO_LONG);
    let text =
        str::from_utf8(&bytes).context("a secret must be text in UTF-8; encode other bytes with base64")?;
    let text = text.strip_prefix('\u{feff}').unwrap_or(text);
    let text = text.strip_suffix("\r\n").or(text.strip_suffix('\n')).unwrap_or(text);
    ensure!(text.len() <= auth::Secret::MAX_BYTES, TOO_LONG);
    ensure!(!text.is_empty(), "standard input was empty; to delete the secret, give --delete");
    Ok(auth::Secret::new(text.into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_value_is_the_same_however_its_file_was_saved() {
        for saved in ["a b", "a b\n", "\u{feff}a b\r\n"] {
            assert_eq!(read(saved.as_bytes()).unwrap().expose(), "a b");
        }
        assert!(read("x".repeat(auth::Secret::MAX_BYTES).as_bytes()).is_ok());
        for bad in [&b"\n"[..], b"\xff\xfea\0", "x".repeat(auth::Secret::MAX_BYTES + 1).as_bytes()] {
            assert!(read(bad).is_err());
        }
        assert!(read(std::io::repeat(b'x')).is_err());
    }
}
