//! The engine has no decorators, and none may be dropped in silence.

#[test]
fn any_decorator_fails_the_deploy() {
    for target in ["ES2021", "ES2022"] {
        for member in [
            "@hidden hash!: string",
            "@hidden hash = ''",
            "@hidden static hash = ''",
            "@hidden declare hash: string",
            "@hidden abstract hash: string",
            "@hidden method() {}",
            "constructor(@hidden public hash: string) {}",
        ] {
            let folder = tempfile::tempdir().unwrap();
            let config = format!(r#"{{ "compilerOptions": {{ "target": "{target}" }} }}"#);
            let code = format!(
                "import {{ query }} from 'hence'; export const hidden = () => {{}}, main = query(hidden);\nexport abstract class User {{ {member} }}"
            );
            std::fs::write(folder.path().join("tsconfig.json"), config).unwrap();
            std::fs::write(folder.path().join("index.ts"), code).unwrap();
            let error =
                hence_bundler::bundle(folder.path()).err().map(|it| it.to_string()).unwrap_or_default();
            assert!(error.starts_with("index.ts:2: decorators"), "{target}, {member}: {error}");
        }
    }
}
