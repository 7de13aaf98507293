//! `stripeline migrate` and `code remove`, as an administrator types them.

use std::fs;

use harness::Plan;

use super::{noise, on_both, open, shell, succeed};
use crate::fixture::{self, BINARY, json};

const DESCRIBE: &str = r#"cd "$1"; find . -printf '%p %y %m %U %G %n %s %T@ %l\n' | sort; getfattr -dR -m - . | sort; cat large | cksum"#;

#[test]
fn a_tree_moves_to_another_code_with_no_key_and_the_old_code_is_removed() {
    let cluster = fixture::launch(Plan { code: Some("3+1".into()), ..Plan::servers(4).mounts(2) });
    let [tree, elsewhere] = on_both(&cluster, "tree");
    fs::create_dir(&tree).unwrap();
    fs::write(tree.join("large"), noise(9 << 20)).unwrap();
    let make = r#"cd "$1"; mkdir deep; ln large deep/link; ln -s large symlink; touch empty; echo x >deep/small
        setfattr -n user.run -v 7 large; chown 1234:99 large; setfacl -m u:7:r large; chmod 4750 large; touch -d @1700000000 large"#;
    succeed(&mut shell(make, &[&tree]));
    let before = succeed(&mut shell(DESCRIBE, &[&elsewhere]));
    let migrate = |path| {
        let mut command = std::process::Command::new(BINARY);
        let output = command.env_clear().arg("migrate").arg(path).args(["--code", "2+2"]).output().unwrap();
        (output.status.code(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
    };

    let (status, said) = migrate(tree.clone());
    assert!(status == Some(1) && said.contains("stripeline code add"), "{said}");
    json(&cluster, "code set 2+2");
    let (status, said) = migrate(tree.join("large"));
    assert!(status == Some(1) && said.contains("hard links elsewhere"), "{said}");
    let held = open(&elsewhere.join("deep/small"));
    let (status, said) = migrate(tree.clone());
    assert!(
        status == Some(1) && said.contains("deep/small\": it is open") && said.contains("Migrated 2 files"),
        "{said}"
    );
    assert!(cluster.run(&["code", "remove", "3+1"]).unwrap_err().to_string().contains("3+1 is in use"));

    drop(held);
    let (status, said) = migrate(tree);
    assert!(status == Some(0) && said.contains("Migrated 1 files"), "{said}");
    assert_eq!(succeed(&mut shell(DESCRIBE, &[&elsewhere])), before);
    assert_eq!(json(&cluster, "code remove 3+1")["groups_by_code"], serde_json::json!({ "2+2": 4 }));
    assert!(cluster.run(&["code", "remove", "3+1"]).unwrap_err().to_string().contains("no groups of 3+1"));
}

#[test]
fn files_that_are_renamed_during_a_migration_are_not_passed_over() {
    let cluster = fixture::launch(Plan { code: Some("3+1".into()), ..Plan::servers(4).mounts(2) });
    let [tree, _] = on_both(&cluster, "tree");
    succeed(&mut shell(r#"mkdir -p "$1/old"; cd "$1/old"; seq 200 | xargs touch"#, &[&tree]));
    json(&cluster, "code set 2+2");
    let script = r#"cd "$1"; before=$(ls -i old)
        "$2" migrate . --code 2+2 &
        while [ "$(ls -i old)" = "$before" ]; do kill -0 $!; done
        mv old new; wait $!
        "$2" migrate . --code 2+2 | tail -n 1"#;
    let said = succeed(&mut shell(script, &[&tree, BINARY.as_ref()]));
    assert!(said.contains("200 had the code already"), "{said}");
}
