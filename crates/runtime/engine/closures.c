/* Finds a variable that a memo uses and some function assigns. See rule 57.

   It looks at the closures that the top level has left, so no import, alias or wrapper can hide one. It runs no code. */

struct Search {
    JSContext *ctx;
    /* The variables that are assigned. */
    DynBuf assigned;
    /* The objects that have been reached, each with its `tmp_mark` set. */
    DynBuf reached;
    JSAtom found;
};

#define FOR_EACH_INSTRUCTION(at, code) \
    for (const uint8_t *at = code->byte_code_buf; at < code->byte_code_buf + code->byte_code_len; at += short_opcode_info(*at).size)

static JSFunctionBytecode *inner_function(JSFunctionBytecode *code, int index) {
    return JS_VALUE_GET_TAG(code->cpool[index]) == JS_TAG_FUNCTION_BYTECODE ? JS_VALUE_GET_PTR(code->cpool[index]) : NULL;
}

/* Which of the function's captured variables an instruction assigns, or -1. */
static int assigned_by(const uint8_t *instruction) {
    switch (*instruction) {
    case OP_put_var_ref:
    case OP_set_var_ref:
    case OP_put_var_ref_check:
        return get_u16(instruction + 1);
    case OP_make_var_ref_ref:
        return get_u16(instruction + 5);
    case OP_put_var_ref0 ... OP_put_var_ref3:
        return *instruction - OP_put_var_ref0;
    case OP_set_var_ref0 ... OP_set_var_ref3:
        return *instruction - OP_set_var_ref0;
    default:
        return -1;
    }
}

/* `captured` has null for a variable that will only exist in a call. */
static void note_assignments(struct Search *search, JSFunctionBytecode *code, JSVarRef **captured) {
    FOR_EACH_INSTRUCTION(instruction, code) {
        int index = assigned_by(instruction);
        if (index >= 0 && captured[index])
            dbuf_put(&search->assigned, (uint8_t *)&captured[index], sizeof(*captured));
    }
    for (int index = 0; index < code->cpool_count; index++) {
        JSFunctionBytecode *inner = inner_function(code, index);
        JSVarRef **passed = inner ? js_mallocz(search->ctx, (inner->closure_var_count + 1) * sizeof(*passed)) : NULL;
        if (!passed)
            continue;
        for (int at = 0; at < inner->closure_var_count; at++) {
            if (inner->closure_var[at].closure_type == JS_CLOSURE_REF)
                passed[at] = captured[inner->closure_var[at].var_idx];
        }
        note_assignments(search, inner, passed);
        js_free(search->ctx, passed);
    }
}

static bool is_top_level(JSContext *ctx, JSObject *function) {
    struct list_head *link;
    list_for_each(link, &ctx->loaded_modules) {
        if (is_object(list_entry(link, JSModuleDef, link)->func_obj, function))
            return true;
    }
    return false;
}

/* Whether the name of the code's file does. */
static bool file_contains(JSContext *ctx, JSFunctionBytecode *code, const char *part) {
    const char *file = JS_AtomToCString(ctx, code->filename);
    bool contains = file && strstr(file, part);
    JS_FreeCString(ctx, file);
    return contains;
}

/* Not a top level, nor a package's function, nor one that the bundler wrote. */
static bool is_apps_function(JSContext *ctx, JSObject *object) {
    if (!js_class_has_bytecode(object->class_id) || !object->u.func.var_refs || is_top_level(ctx, object))
        return false;
    JSFunctionBytecode *code = object->u.func.function_bytecode;
    return !file_contains(ctx, code, "node_modules/") && !file_contains(ctx, code, "?require");
}

static bool mentions(JSFunctionBytecode *code, JSAtom name) {
    FOR_EACH_INSTRUCTION(instruction, code) {
        if (short_opcode_info(*instruction).fmt == OP_FMT_atom && get_u32(instruction + 1) == name)
            return true;
    }
    for (int index = 0; index < code->cpool_count; index++) {
        if (inner_function(code, index) && mentions(inner_function(code, index), name))
            return true;
    }
    return false;
}

/* Which of the function's captured variables an instruction reads, or -1. */
static int read_by(const uint8_t *instruction) {
    switch (*instruction) {
    case OP_get_var_ref:
    case OP_get_var_ref_check:
        return get_u16(instruction + 1);
    case OP_get_var_ref0 ... OP_get_var_ref3:
        return *instruction - OP_get_var_ref0;
    default:
        return -1;
    }
}

/* Whether all that the code does with a captured variable is to take properties from it by their names. */
static bool only_names_properties(JSFunctionBytecode *code, int variable) {
    FOR_EACH_INSTRUCTION(instruction, code) {
        if (read_by(instruction) != variable)
            continue;
        int next = instruction[short_opcode_info(*instruction).size];
        if (next != OP_get_field && next != OP_get_field2)
            return false;
    }
    for (int index = 0; index < code->cpool_count; index++) {
        JSFunctionBytecode *inner = inner_function(code, index);
        for (int at = 0; inner && at < inner->closure_var_count; at++) {
            bool is_it = inner->closure_var[at].closure_type == JS_CLOSURE_REF && inner->closure_var[at].var_idx == variable;
            if (is_it && !only_names_properties(inner, at))
                return false;
        }
    }
    return true;
}

static void reach_object(struct Search *search, JSObject *object) {
    if (object && !object->tmp_mark && !dbuf_put(&search->reached, (uint8_t *)&object, sizeof(object)))
        object->tmp_mark = true;
}

static void reach(struct Search *search, JSValue value) {
    reach_object(search, JS_IsObject(value) ? JS_VALUE_GET_OBJ(value) : NULL);
}

static void reach_properties(struct Search *search, JSObject *object, JSFunctionBytecode *user);

static void reach_variable(struct Search *search, JSVarRef *variable, JSAtom name, JSFunctionBytecode *user) {
    for (size_t at = 0; at < search->assigned.size; at += sizeof(variable)) {
        if (*(JSVarRef **)(search->assigned.buf + at) == variable && search->found == JS_ATOM_NULL)
            search->found = name;
    }
    if (user)
        reach_properties(search, JS_VALUE_GET_OBJ(*variable->pvalue), user);
    else
        reach(search, *variable->pvalue);
}

/* If there is a `user`, only those that it names: a function seldom uses all of an `import * as`. */
static void reach_properties(struct Search *search, JSObject *object, JSFunctionBytecode *user) {
    for (int index = 0; index < object->shape->prop_count; index++) {
        JSShapeProperty key = get_shape_prop(object->shape)[index];
        JSProperty *property = &object->prop[index];
        if (key.atom == JS_ATOM_NULL || (user && !mentions(user, key.atom)))
            continue;
        switch (key.flags & JS_PROP_TMASK) {
        case JS_PROP_NORMAL:
            reach(search, property->u.value);
            break;
        case JS_PROP_GETSET:
            reach_object(search, property->u.getset.getter);
            reach_object(search, property->u.getset.setter);
            break;
        case JS_PROP_VARREF:
            reach_variable(search, property->u.var_ref, key.atom, NULL);
            break;
        default:
            /* A namespace within a namespace is made on first use. */
            if (object->class_id == JS_CLASS_MODULE_NS) {
                JSValue inner = JS_GetProperty(search->ctx, JS_MKPTR(JS_TAG_OBJECT, object), key.atom);
                reach(search, inner);
                JS_FreeValue(search->ctx, inner);
            }
        }
    }
}

static void reach_contents(struct Search *search, JSObject *object) {
    reach_object(search, object->shape->proto);
    reach_properties(search, object, NULL);
    struct list_head *link;
    if (js_class_has_bytecode(object->class_id) && object->u.func.var_refs) {
        JSFunctionBytecode *code = object->u.func.function_bytecode;
        for (int index = 0; index < code->closure_var_count; index++) {
            JSVarRef *variable = object->u.func.var_refs[index];
            bool is_selective = JS_GetClassID(*variable->pvalue) == JS_CLASS_MODULE_NS && only_names_properties(code, index);
            reach_variable(search, variable, code->closure_var[index].var_name, is_selective ? code : NULL);
        }
    } else if (object->class_id == JS_CLASS_BOUND_FUNCTION) {
        reach(search, object->u.bound_function->func_obj);
        reach(search, object->u.bound_function->this_val);
        for (int index = 0; index < object->u.bound_function->argc; index++)
            reach(search, object->u.bound_function->argv[index]);
    } else if (object->class_id == JS_CLASS_PROXY) {
        reach(search, object->u.proxy_data->target);
        reach(search, object->u.proxy_data->handler);
    } else if (object->class_id == JS_CLASS_ARRAY && object->fast_array) {
        for (uint32_t index = 0; index < object->u.array.count; index++)
            reach(search, object->u.array.u.values[index]);
    } else if (object->class_id == JS_CLASS_MAP || object->class_id == JS_CLASS_SET) {
        list_for_each(link, &object->u.map_state->records) {
            JSMapRecord *record = list_entry(link, JSMapRecord, link);
            if (!record->empty)
                reach(search, object->class_id == JS_CLASS_MAP ? record->value : record->key);
        }
    }
}

/* The name of such a variable among all that `function` can reach, or `undefined`. */
JSValue hence_find_assigned_variable(JSContext *ctx, JSValueConst function) {
    struct Search search = {ctx};
    js_dbuf_init(ctx, &search.assigned);
    js_dbuf_init(ctx, &search.reached);
    struct list_head *link;
    list_for_each(link, &ctx->rt->gc_obj_list) {
        JSObject *object = (JSObject *)list_entry(link, JSGCObjectHeader, link);
        if (JS_GC_TYPE(object) == JS_GC_OBJ_TYPE_JS_OBJECT && is_apps_function(ctx, object))
            note_assignments(&search, object->u.func.function_bytecode, object->u.func.var_refs);
    }
    reach(&search, function);
    for (size_t at = 0; search.assigned.size && at < search.reached.size; at += sizeof(JSObject *))
        reach_contents(&search, *(JSObject **)(search.reached.buf + at));
    for (size_t at = 0; at < search.reached.size; at += sizeof(JSObject *))
        (*(JSObject **)(search.reached.buf + at))->tmp_mark = false;
    dbuf_free(&search.assigned);
    dbuf_free(&search.reached);
    return search.found == JS_ATOM_NULL ? JS_UNDEFINED : JS_AtomToString(ctx, search.found);
}
