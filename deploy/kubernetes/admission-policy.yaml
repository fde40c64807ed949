# A sample: only namespaces with the label spillway.allowed=true may have pods with Spillway's
# annotations. A quota on limits.memory then caps a team, since allowances are sized from limits.
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata:
  name: spillway-namespaces
spec:
  matchConstraints:
    namespaceSelector:
      matchExpressions:
        - {key: spillway.allowed, operator: NotIn, values: ["true"]}
    resourceRules:
      - apiGroups: [""]
        apiVersions: [v1]
        operations: [CREATE, UPDATE]
        # The status too, since an update of it may change annotations.
        resources: [pods, pods/status]
  variables:
    - name: before
      expression: "oldObject == null ? {} : oldObject.metadata.?annotations.orValue({})"
    - name: after
      expression: object.metadata.?annotations.orValue({})
  validations:
    # Pods that have them already can still be updated, and any pod may opt out.
    - expression: >-
        variables.after.all(key, !key.startsWith('spillway.') || variables.after[key] == 'false' ||
        (key in variables.before && variables.before[key] == variables.after[key]))
      message: only namespaces with the label spillway.allowed=true may have paged pods
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata:
  name: spillway-namespaces
spec:
  policyName: spillway-namespaces
  validationActions: [Deny]
