"""Checks requests and replies against docs/openapi.yaml."""

import re
from typing import Any

import jsonschema
import yaml
from local_cluster import REPOSITORY

OPENAPI = yaml.safe_load((REPOSITORY / "docs/openapi.yaml").read_text())


def resolve_reference(item: dict[str, Any]) -> dict[str, Any]:
    if "$ref" not in item:
        return item
    _, _, kind, name = item["$ref"].split("/")
    return OPENAPI["components"][kind][name]


def check_against_openapi(method: str, target: str, body: object, status: int, reply: object) -> None:
    """Validates the reply of a described operation, and its request if that succeeded."""
    path, _, query = target.partition("?")
    for pattern, operations in OPENAPI["paths"].items():
        if not re.fullmatch(re.sub(r"{\w+}", "[^/]+", pattern), path) or method.lower() not in operations:
            continue
        operation = operations[method.lower()]
        parts = [(operation["responses"].get(str(status)) or operation["responses"]["default"], reply)]
        if status == 200:
            names = {resolve_reference(parameter)["name"] for parameter in operation.get("parameters", [])}
            assert set(re.findall(r"(\w+)=", query)) <= names
            parts += [(operation["requestBody"], body)] if body is not None else []
        for description, value in parts:
            schema = resolve_reference(description)["content"]["application/json"]["schema"]
            jsonschema.validate(value, {**schema, "components": OPENAPI["components"]})
