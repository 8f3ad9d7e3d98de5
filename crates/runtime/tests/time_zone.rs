//! Alone in its process, as it changes the environment.

mod support;

#[test]
fn dates_are_in_utc_whatever_the_machines_zone() {
    // SAFETY: no other thread reads the environment while the only test runs.
    unsafe { std::env::set_var("TZ", "EAST-9") };
    let code = "return [new Date(0).getHours(), +new Date(1970, 0, 1), Date.parse('1970-01-01T00:00')]";
    assert_eq!(support::evaluate(code), "[0,0,0]");
}
