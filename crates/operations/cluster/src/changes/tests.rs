use super::*;

#[test]
fn a_machine_whose_ports_overflow_is_refused_even_under_a_name_that_is_taken() {
    let text = "id = '0123456789abcdef0123456789abcdef'\n\
                [[machine]]\nname = 'm1'\nhost = '127.0.0.1'\nroles = ['meta', 'store', 'log', 'ledger']";
    let config: Config = text.parse().unwrap();
    for name in ["m1", "m2"] {
        let mut machine = Machine { name: name.into(), roles: vec![Role::Store], ..config.machines[0].clone() };
        machine.ports.internal = u16::MAX;
        let error = change_of(Request::Add(machine), config.clone()).unwrap_err();
        assert!(format!("{error:#}").contains("`ports.internal`"), "{error:#}");
    }
}
