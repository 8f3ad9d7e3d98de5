//! `crypto`, on ring. The script checks what [Web Crypto](https://w3c.github.io/webcrypto/) asks of a call.
//!
//! - In a call, random bytes are the host's, and are never kept here: no two runs get the same, and a simulation can
//!   repeat them. Only ECDSA and RSA-PSS draw from the kernel, as ring takes no other source.
//! - Whatever is random is noted, so that no memo keeps it and no call reuses what the top level drew.

use ring::rand::{SecureRandom, SystemRandom};
use ring::{digest, hmac};

use super::keys::{Key, KeyType, Scheme};
use super::{Arguments, Group};
use crate::api::context;
use crate::engine::Engine;
use crate::quickjs::{Attempt, Js, Ref};

/// More rounds of PBKDF2 than this take milliseconds, and so run only where they hold nobody up.
const MAX_QUICK_ROUNDS: usize = 10_000;

pub const GROUP: Group = Group {
    globals: &["crypto", "CryptoKey"],
    script: include_str!("crypto.js"),
    natives: &[
        ("getRandomValues", get_random_values),
        ("randomUUID", |it| {
            let mut bytes = [0; 16];
            fill_randomly(it.engine, &mut bytes)?;
            it.engine.vm.string(&uuid::Builder::from_random_bytes(bytes).into_uuid().to_string())
        }),
        ("copy", |it| it.engine.vm.byte_array(&it.bytes(0)?)),
        ("digest", |it| {
            it.engine.vm.byte_array(digest::digest(hash(it)?.digest_algorithm(), &it.bytes(1)?).as_ref())
        }),
        ("signHmac", |it| it.engine.vm.byte_array(hmac::sign(&hmac_key(it)?, &it.bytes(2)?).as_ref())),
        ("verifyHmac", |it| {
            Ok(Js::boolean(hmac::verify(&hmac_key(it)?, &it.bytes(2)?, &it.bytes(3)?).is_ok()))
        }),
        ("pbkdf2", pbkdf2),
        ("generateKey", generate_key),
        ("readKey", |it| {
            let read = if it.is_true(2) { Key::from_pkcs8 } else { Key::from_spki };
            parts(it, read(key_type(it, 0)?, &it.bytes(1)?))
        }),
        ("writeKey", |it| it.engine.vm.byte_array(&key(it, 0)?.to_der())),
        ("faultOfKey", |it| {
            let (vm, key) = (&it.engine.vm, key(it, 0)?);
            let fault = match key.check_support() {
                Ok(()) => key.check().err().map(|why| ("DataError", why)),
                Err(why) => Some(("NotSupportedError", why)),
            };
            fault.map_or(Ok(Js::NULL), |(name, why)| {
                vm.array_of([name, &why].into_iter().map(|it| vm.string(it)))
            })
        }),
        ("sign", sign),
        ("verify", |it| Ok(Js::boolean(key(it, 2)?.verify(scheme(it)?, &it.bytes(4)?, &it.bytes(5)?)))),
    ],
};

fn fill_randomly(engine: &Engine, bytes: &mut [u8]) -> Attempt<()> {
    note_randomness(engine)?;
    if engine.running.id().is_none() {
        return SystemRandom::new()
            .fill(bytes)
            .map_err(|_| engine.vm.throw_error("the kernel gave no random bytes"));
    }
    engine.with_host(|host| {
        for chunk in bytes.chunks_mut(8) {
            chunk.copy_from_slice(&host.random().to_le_bytes()[..chunk.len()]);
        }
        Ok(())
    })
}

/// All that follows from a `Math.random()`, for memos and for the top level, follows from this too.
fn note_randomness(engine: &Engine) -> Attempt<()> {
    context::random(engine).map(drop)
}

/// `(viewOf, array)`. It has no script around it, so that a draw at the top level is put down to the caller's file.
fn get_random_values(arguments: &Arguments) -> Attempt<Js> {
    let (vm, array) = (&arguments.engine.vm, arguments.get(1));
    let view = vm.call(arguments.get(0), Ref::UNDEFINED, &[array])?;
    let mut bytes = arguments.bytes_of(view.get())?;
    fill_randomly(arguments.engine, &mut bytes)?;
    // The engine does the writing, as the buffer may be the top level's.
    vm.call(vm.property(view.get(), "set")?.get(), view.get(), &[vm.byte_array(&bytes)?.get()])?;
    Ok(vm.keep(array))
}

/// The one that the first argument names.
fn hash(arguments: &Arguments) -> Attempt<hmac::Algorithm> {
    match &*arguments.text(0)? {
        "SHA-1" => Ok(hmac::HMAC_SHA1_FOR_LEGACY_USE_ONLY),
        "SHA-256" => Ok(hmac::HMAC_SHA256),
        "SHA-384" => Ok(hmac::HMAC_SHA384),
        "SHA-512" => Ok(hmac::HMAC_SHA512),
        _ => Err(arguments.engine.vm.throw_error("there is no such hash")),
    }
}

/// `(hash, secret)`
fn hmac_key(arguments: &Arguments) -> Attempt<hmac::Key> {
    Ok(hmac::Key::new(hash(arguments)?, &arguments.bytes(1)?))
}

/// `(hash, password, salt, rounds, length)`, as in RFC 8018. The loop is not ring's own, which no limit could stop.
fn pbkdf2(arguments: &Arguments) -> Attempt<Js> {
    let (vm, key, salt) = (&arguments.engine.vm, hmac_key(arguments)?, arguments.bytes(2)?);
    let (rounds, length) = (arguments.count(3), arguments.count(4));
    let block_length = key.algorithm().digest_algorithm().output_len();
    if rounds.saturating_mul(length.div_ceil(block_length)) > MAX_QUICK_ROUNDS {
        vm.give_up_slice()?;
    }
    arguments.admit(length)?;
    let mut derived = vec![0; length];
    for (number, block) in (1u32..).zip(derived.chunks_mut(block_length)) {
        let mut link = hmac::sign(&key, &[&salt, &number.to_be_bytes()[..]].concat());
        for _ in 0..rounds {
            vm.check_time()?;
            block.iter_mut().zip(link.as_ref()).for_each(|(byte, other)| *byte ^= other);
            link = hmac::sign(&key, link.as_ref());
        }
    }
    vm.byte_array(&derived)
}

fn key_type(arguments: &Arguments, index: usize) -> Attempt<KeyType> {
    KeyType::named(&arguments.text(index)?)
        .ok_or_else(|| arguments.engine.vm.throw_error("there is no such type of key"))
}

/// `(type, parts)`, from this argument on.
fn key(arguments: &Arguments, index: usize) -> Attempt<Key> {
    let key = Key::new(key_type(arguments, index)?, arguments.list(index + 1, |it| arguments.bytes_of(it))?);
    key.ok_or_else(|| arguments.engine.vm.throw_error("the key lacks some of its parts"))
}

fn parts(arguments: &Arguments, key: Option<Key>) -> Attempt<Js> {
    let vm = &arguments.engine.vm;
    key.map_or(Ok(Js::NULL), |key| vm.array_of(key.parts().iter().map(|part| vm.byte_array(part))))
}

/// `(hash, isPss)`
fn scheme(arguments: &Arguments) -> Attempt<Scheme> {
    Ok(Scheme {
        hash_bits: 8 * hash(arguments)?.digest_algorithm().output_len(),
        is_pss: arguments.is_true(1),
    })
}

fn generate_key(arguments: &Arguments) -> Attempt<Js> {
    let mut seed = [0; 32];
    fill_randomly(arguments.engine, &mut seed)?;
    parts(arguments, Key::generate(key_type(arguments, 0)?, &seed))
}

/// `(hash, isPss, type, parts, data)`
fn sign(arguments: &Arguments) -> Attempt<Js> {
    let (engine, scheme, key) = (arguments.engine, scheme(arguments)?, key(arguments, 2)?);
    if key.signs_randomly(scheme) {
        note_randomness(engine)?;
    }
    engine
        .vm
        .byte_array(&key.sign(scheme, &arguments.bytes(4)?).map_err(|fault| engine.vm.throw_error(&fault))?)
}
