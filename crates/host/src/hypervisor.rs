//! Whether this machine's boot-time clock can be trusted to count every pause. See `journal/trusting-the-machine.md`.

use std::fs;
use std::path::Path;

/// Words in the firmware's vendor and product names that only a hypervisor's firmware has.
const VIRTUAL_FIRMWARE: [&str; 7] =
    ["QEMU", "Bochs", "KVM", "VMware", "VirtualBox", "Xen", "Virtual Machine"];

/// Whether this may be a virtual machine, whose hypervisor can freeze it with all its clocks stopped. A physical machine's
/// boot-time clock runs on even in a suspend.
pub fn may_be_frozen() -> bool {
    // Only x86 has a CPUID bit for this, so other processors may always be virtual.
    #[cfg(target_arch = "x86_64")]
    let processor_may_be_virtual = std::arch::x86_64::__cpuid(1).ecx & (1 << 31) != 0;
    #[cfg(not(target_arch = "x86_64"))]
    let processor_may_be_virtual = true;
    may_be_virtual(processor_may_be_virtual, "/sys".as_ref())
}

/// A hypervisor can clear the CPUID bit, as QEMU does with `-cpu host,-hypervisor`, so the firmware is checked too. A machine
/// whose firmware gives no names, like a micro-VM, cannot show that it is physical.
fn may_be_virtual(processor_may_be_virtual: bool, sysfs: &Path) -> bool {
    let names_hypervisor = |field| {
        let name = fs::read_to_string(sysfs.join("class/dmi/id").join(field)).ok()?;
        Some(VIRTUAL_FIRMWARE.iter().any(|word| name.contains(word)))
    };
    processor_may_be_virtual
        // The ACPI table of emulated devices. It stays when a guest is given the names of a real machine.
        || sysfs.join("firmware/acpi/tables/WAET").exists()
        || ["sys_vendor", "product_name"].into_iter().any(|field| names_hypervisor(field) != Some(false))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The verdict on a machine whose CPUID shows no hypervisor, and whose sysfs has these files.
    fn verdict(files: &[(&str, &str)]) -> bool {
        let sysfs = tempfile::tempdir().unwrap();
        for (name, text) in files {
            let path = sysfs.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(path, text)).unwrap();
        }
        assert!(may_be_virtual(true, sysfs.path()));
        may_be_virtual(false, sysfs.path())
    }

    #[test]
    fn a_hypervisor_that_hides_from_cpuid_is_known_by_its_firmware() {
        let named =
            |vendor, product| [("class/dmi/id/sys_vendor", vendor), ("class/dmi/id/product_name", product)];
        let physical = named("Dell Inc.\n", "PowerEdge R650\n");
        assert!(!verdict(&physical));
        assert!(verdict(&named("QEMU\n", "Standard PC (i440FX + PIIX, 1996)\n")));
        assert!(verdict(&named("Microsoft Corporation\n", "Virtual Machine\n")));
        assert!(verdict(&[physical[0], physical[1], ("firmware/acpi/tables/WAET", "")]));
        assert!(verdict(&[]), "a micro-VM has no firmware tables at all");
    }
}
