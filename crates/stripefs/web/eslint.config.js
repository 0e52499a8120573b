import js from "@eslint/js";

export default [
  js.configs.recommended,
  {
    rules: {
      // The type checker reports undefined names.
      "no-undef": "off",
      "no-restricted-properties": [
        "error",
        ...["innerHTML", "outerHTML", "insertAdjacentHTML"].map((property) => ({ property, message: "Names must stay text." })),
      ],
    },
  },
];
