fn main() {
    println!("cargo::rerun-if-changed=src/quickjs/escape.c");
    cc::Build::new().file("src/quickjs/escape.c").compile("escape");
}
