tessera_tests(plan_cli tessera_plan_cli)
add_dependencies(plan_cli_tests tessera-plan)
