//! Which call has the engine, and the host that it has been lent.
//!
//! - The host is lent for one step, and has one user at a time. The `unsafe` here rests on that.
//! - A `ctx` carries its call's **serial**, which is never used again, and works only while that call is running.

use std::cell::{Cell, RefCell};
use std::ptr::NonNull;

use crate::quickjs::{Attempt, ErrorKind, Vm};
use crate::{CallId, Host, SecretIndex};

/// Tokens below this number stand for functions, and the others for calls.
const FIRST_SERIAL: usize = 1 << 32;

#[derive(Default)]
pub struct Running {
    current: Cell<Option<Current>>,
    /// Taken out while it is in use.
    host: Cell<Option<NonNull<dyn Host>>>,
    serials_issued: Cell<usize>,
    secrets: RefCell<SecretIndex>,
}

#[derive(Clone, Copy)]
pub struct Current {
    pub id: CallId,
    pub serial: usize,
    pub role: Role,
}

/// What a call is run as. The default is a memo's.
#[derive(Clone, Copy, Default)]
pub struct Role {
    pub is_mutation: bool,
    /// Whether its result answers a request, and goes to no other function.
    pub is_for_client: bool,
    /// Whether it returns its result's JSON, as a string. Only a stream's read does, as a record may be larger and deeper than a result.
    pub gives_json: bool,
}

impl Running {
    pub fn issue_serial(&self) -> usize {
        FIRST_SERIAL + self.serials_issued.replace(self.serials_issued.get() + 1)
    }

    /// Runs one step of `call`.
    #[inline]
    pub fn during<T>(&self, call: Current, host: &mut dyn Host, step: impl FnOnce() -> T) -> T {
        debug_assert!(self.current.get().is_none(), "calls take turns");
        // SAFETY: this erases a lifetime. The pointer is used only under `step`, and cleared after it.
        let lent = unsafe { std::mem::transmute::<NonNull<dyn Host + '_>, NonNull<dyn Host>>(host.into()) };
        self.host.set(Some(lent));
        self.current.set(Some(call));
        let result = step();
        self.host.set(None);
        self.current.set(None);
        result
    }

    /// Runs a step of a call inside the running one. The host sees the two as one call.
    #[inline]
    pub fn nested<T>(&self, serial: usize, role: Role, step: impl FnOnce() -> T) -> T {
        let outer = self.current.get();
        self.current.set(outer.map(|outer| Current { id: outer.id, serial, role }));
        let result = step();
        self.current.set(outer);
        result
    }

    /// `None` at the top level.
    pub fn id(&self) -> Option<CallId> {
        self.current.get().map(|call| call.id)
    }

    pub fn serial(&self) -> Option<usize> {
        self.current.get().map(|call| call.serial)
    }

    pub fn role(&self) -> Role {
        self.current.get().map(|call| call.role).unwrap_or_default()
    }

    /// The call with the serial that a `ctx` carries. Throws unless it is the one that is running.
    #[inline]
    pub fn call_with(&self, vm: &Vm, serial: Option<usize>) -> Attempt<CallId> {
        match (serial, self.current.get()) {
            (Some(serial), Some(running)) if serial == running.serial => Ok(running.id),
            (Some(FIRST_SERIAL..), _) => Err(vm.throw_error("this ctx belongs to another call")),
            _ => Err(vm.throw_new(ErrorKind::Type, "the first argument must be the function's ctx")),
        }
    }

    /// Throws at the top level, and once the call is out of time.
    #[inline]
    pub fn with_host<T>(&self, vm: &Vm, ask: impl FnOnce(&mut dyn Host) -> Attempt<T>) -> Attempt<T> {
        vm.check_time()?;
        let Some(mut host) = self.host.take() else { return Err(vm.throw_error("no function is running")) };
        // SAFETY: `during` holds the only other reference, and does not use it. No one else can get at
        // the pointer until it is put back.
        let answer = ask(unsafe { host.as_mut() });
        self.host.set(Some(host));
        answer
    }

    /// Strikes the app's secrets out of text that may be logged. It works even after a limit has been broken.
    pub fn redacted(&self, text: String) -> String {
        self.struck(text, crate::redact)
    }

    /// The same for an `AppError`'s data, which is JSON.
    pub fn redacted_data(&self, json: String) -> String {
        self.struck(json, crate::redaction::redact_data)
    }

    fn struck(&self, text: String, strike: fn(String, &SecretIndex) -> String) -> String {
        let Some((host, call)) = self.host.get().zip(self.id()) else { return text };
        // SAFETY: as in `with_host`, which would have taken the pointer out if the host were in use.
        match unsafe { host.as_ref() }.secrets(call) {
            Some(secrets) => strike(text, self.secrets.borrow_mut().update(secrets)),
            None => text,
        }
    }
}
