//! Links the C library: the one in `$LIBTIDEWATER_DIR`, or else one that Go builds from this checkout.

use std::{env, process::Command};

fn main() {
    println!("cargo::rerun-if-env-changed=LIBTIDEWATER_DIR");
    let given = env::var("LIBTIDEWATER_DIR").inspect(|folder| println!("cargo::rerun-if-changed={folder}/libtidewater.a"));
    let folder = given.unwrap_or_else(|_| build());
    println!("cargo::rustc-link-search=native={folder}");
    println!("cargo::rustc-link-lib=static=tidewater");
}

fn build() -> String {
    let folder = env::var("OUT_DIR").unwrap();
    for source in ["../c", "../../client", "../../protocol", "../../go.mod"] {
        println!("cargo::rerun-if-changed={source}");
    }
    let status = Command::new("go").args(["build", "-C", "../c", "-buildmode=c-archive", "-o", &format!("{folder}/libtidewater.a")]).status();
    assert!(
        status.as_ref().is_ok_and(|status| status.success()),
        "Go did not build the C library ({status:?}). Install Go, or set LIBTIDEWATER_DIR to a folder that has a release's libtidewater.a."
    );
    folder
}
