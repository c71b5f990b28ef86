tessera_tests(plan tessera_plan)
add_dependencies(plan_tests tessera-plan)
